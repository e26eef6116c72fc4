//! A site's replicated records.
