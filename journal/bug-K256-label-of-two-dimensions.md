# K256: a coordinate of two dimensions does not tell bands apart (open)

- **Found by** reading the code, after the retest of [K255](bug-K255-polarization-beside-frequency.md).
- **How it shows.** Files with `polarization(time, frequency)` of `[["V", "H"]]` and `[["H", "V"]]` are both accepted, and `bt_0` mixes V and H.
- **Cause.** `ComponentLabels` reads a coordinate by index only if it has just that dimension. Of any other, it uses only a text that all elements share.
- **Fix.** None has been tried. A coordinate that is constant along its other dimensions could be reduced to one.
- **Test.** `test_polarizations_of_two_dimensions_identify_bands`, expected to fail.
