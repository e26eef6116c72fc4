"""A black-box checker of Flockshift's promises."""
