//! Flock files and disk images on the client's side.
