"""K226: a pixel gets a storm's track if its time is not named time and is no coordinate variable."""

import sys

from selections import create_series, uses_own_position

pixel = create_series("storm").sel(lat=11, lon=21)
sys.exit(not uses_own_position(pixel.rename_dims(time="t").rename(time="obs_time")))
