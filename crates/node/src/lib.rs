//! A node's identity, enrolment and roles.
