"""Runs scenarios on a fleet of real processes and judges them from client records."""
