"""Schedules copy both ways while an evacuation's moves are queued, so its destination can die half way and lose only its last writes."""

from half_evacuated import trial
from many_flocks import judged
from verdict import conclude

conclude(judged(lambda: trial("west")))
