"""The rules of docs/decoding.md under which Kelvin's decoded values differ from a library's on purpose."""

import re

import numpy as np

from parsers.libraries import Variable

RANGE_NAMES = ("valid_range", "valid_min", "valid_max")
OTHER_SCALING = re.compile(r"scal(e|ing)_?(factor|offset)|add_?offset|slope|scales?|gain|scale factor", re.IGNORECASE)
OTHER_MISSING = re.compile(r"fill|miss|no_?data|bad_?value|(invalid|error)_?(value|dn)|undef|valid_dn", re.IGNORECASE)


def explain_values(variable: Variable, has_other_signedness: bool) -> str | None:
    """Return the rule that gives `variable` other values than the library's, if there is one."""
    attributes = variable.attributes
    if variable.library == "rasterio":
        return "scaling in metadata items" if attributes["unused_scaling"] else None
    if has_other_signedness and attributes.get("_Unsigned") not in ("true", b"true"):
        return "signedness outside CF"
    if any(OTHER_SCALING.fullmatch(name) for name in attributes.keys() - {"scale_factor", "add_offset"}):
        return "scaling outside CF"
    if "calibrated_nt" in attributes and np.any(attributes.get("add_offset", 0)):
        return "HDF4 calibration"
    return None


def explain_mask(variable: Variable, is_missing_in_kelvin: bool) -> str | None:
    """Return the rule by which values of `variable` are missing only in Kelvin, or only in the library."""
    attributes, dtype = variable.attributes, variable.packed.dtype
    if variable.library == "rasterio":
        return "all masks apply together" if is_missing_in_kelvin and attributes["unused_mask"] else None
    if is_missing_in_kelvin:
        if any(OTHER_MISSING.search(name) for name in attributes.keys() - {"_FillValue", "missing_value"}):
            return "missing value outside CF"
    elif "flag_masks" in attributes:
        return "bit flags have no valid range"
    elif dtype.itemsize == 1 and "_FillValue" not in attributes:
        return "bytes have no default fill value"
    is_scaled_integer = dtype.kind in "iu" and bool({"scale_factor", "add_offset"} & attributes.keys())
    if is_scaled_integer and any(np.asarray(attributes.get(name, 0)).dtype.kind == "f" for name in RANGE_NAMES):
        return "floating-point range on scaled integers"
    return None
