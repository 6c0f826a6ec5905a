"""K225: a row with a scalar latitude is refused beside a satellite's track."""

import sys

from selections import create_series, uses_own_position

sys.exit(not uses_own_position(create_series("sat").sel(lat=11)))
