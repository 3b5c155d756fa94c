"""The steps of bench/time_goes.py, which says what they are for."""
