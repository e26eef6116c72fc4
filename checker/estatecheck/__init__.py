"""Checks waves, streams, rehearsals, restarts and inherited schedules, among many flocks."""
