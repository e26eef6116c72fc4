"""A command line that can reach only one site."""

import re
from contextlib import contextmanager
from pathlib import Path


@contextmanager
def only_reaching(site: str, config: Path):
    both = config.read_text()
    config.write_text(re.sub(rf"(?ms)^\[sites\.(?!{site}\]).*?(?=^\[|\Z)", "", both))
    yield
    config.write_text(both)
