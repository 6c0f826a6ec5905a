package io.kelvin.ingest.hdfeos;

import io.kelvin.ingest.source.Attributes;
import io.kelvin.ingest.source.NumericArray;
import io.kelvin.ingest.source.SourceVariable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * What the specifications of MODIS's products define and their attributes do not: the length of a
 * scan, and which of three equations uses scale_factor and add_offset.
 */
final class ModisProduct {
  private enum Equation {
    /** {@code scale_factor * (stored - add_offset)}, as HDF4 defines it. */
    SUBTRACT,
    /** {@code stored * scale_factor + add_offset}, as CF defines it. */
    ADD,
    /** Like {@link #SUBTRACT}, but a power of ten above 1 divides. */
    DIVIDE,
    UNKNOWN
  }

  /** A short name such as MOD09GA, or a file name that starts with one and its date. */
  private static final Pattern PRODUCT_NAME =
      Pattern.compile("M[OYC]D(?<number>\\d\\d|ATML2)\\w*(\\.A\\d{7}\\..*)?");

  private static final Pattern STATED_SUBTRACTION =
      Pattern.compile("scale_factor\\s*\\*\\s*\\(\\s*stored integer\\s*-\\s*add_offset");

  /** The quantities that a Level 1B dataset has scales and offsets for, one of each per band. */
  private static final List<String> CALIBRATIONS = List.of("radiance", "reflectance");

  private final boolean isModis;
  private final Equation equation;

  ModisProduct(Attributes attributes, String fileName) {
    String shortName = attributes.getText("ShortName");
    Matcher name = PRODUCT_NAME.matcher(shortName.isEmpty() ? fileName : shortName);
    isModis = name.matches();
    equation =
        STATED_SUBTRACTION.matcher(attributes.getText("Slope_and_Offset_Usage")).find()
            ? Equation.SUBTRACT
            : switch (isModis ? name.group("number") : "") {
              case "04", "05", "06", "07", "08", "35", "ATML2", "15", "16", "17", "43" ->
                  Equation.SUBTRACT;
              case "11", "21" -> Equation.ADD;
              case "09", "13" -> Equation.DIVIDE;
              default -> Equation.UNKNOWN;
            };
  }

  /**
   * Returns the geolocation rows of a scan, or 0 if they are unknown. A scan spans 10 km. Positions
   * at 5 km locate data at 1 km, and those at 1 km locate data at 500 and 250 m.
   */
  int getScanLength(int increment) {
    return isModis ? Map.of(5, 2, 2, 10, 4, 10).getOrDefault(increment, 0) : 0;
  }

  /** Returns {@code variable} with unambiguous scaling attributes, once for each calibration. */
  List<SourceVariable> resolveScaling(SourceVariable variable) {
    Attributes attributes = variable.attributes();
    List<SourceVariable> calibrated = new ArrayList<>();
    for (String quantity : CALIBRATIONS) {
      if (attributes.contains(quantity + "_scales") && attributes.contains(quantity + "_offsets")) {
        Map<String, Object> values = new HashMap<>(attributes.values());
        putScaling(
            values,
            getNumbers(attributes, quantity + "_scales", Double.NaN),
            getNumbers(attributes, quantity + "_offsets", Double.NaN));
        values.put("units", attributes.getText(quantity + "_units"));
        calibrated.add(
            variable
                .withPath(variable.path() + "_" + quantity)
                .withAttributes(new Attributes(values)));
      }
    }
    return calibrated.isEmpty()
        ? List.of(variable.withAttributes(applyEquation(attributes)))
        : calibrated;
  }

  private Attributes applyEquation(Attributes attributes) {
    Map<String, Object> values = new HashMap<>(attributes.values());
    if (attributes.contains("specified_uncertainty")) {
      values.remove("scaling_factor"); // It divides the exponent of an uncertainty index.
    }
    double[] scales = getNumbers(attributes, "scale_factor", 1);
    double[] offsets = getNumbers(attributes, "add_offset", 0);
    double exponent = Math.log10(scales[0]);
    boolean isPowerOfTen = exponent >= 1 && exponent == Math.rint(exponent);
    if (equation == Equation.UNKNOWN
        || scales.length * offsets.length != 1
        || Double.isNaN(scales[0] + offsets[0])
        || (offsets[0] == 0 && !isPowerOfTen)) {
      return new Attributes(values);
    }
    if (equation == Equation.DIVIDE && isPowerOfTen) {
      scales[0] = 1 / scales[0];
    }
    putScaling(values, scales, offsets);
    if (equation == Equation.ADD) {
      values.put("AddOffset", NumericArray.ofDoubles(offsets));
    }
    return new Attributes(values);
  }

  /** Returns NaN for an attribute of text. */
  private static double[] getNumbers(Attributes attributes, String name, double defaultValue) {
    NumericArray numbers = attributes.getNumbers(name);
    return numbers == null
        ? new double[] {attributes.contains(name) ? Double.NaN : defaultValue}
        : IntStream.range(0, numbers.getLength())
            .mapToDouble(index -> numbers.getNumber(index).doubleValue())
            .toArray();
  }

  /**
   * States {@code scales * (stored - offsets)} in the attributes that always have CF's equation.
   */
  static void putScaling(Map<String, Object> attributes, double[] scales, double[] offsets) {
    attributes.remove("scale_factor");
    attributes.remove("add_offset");
    attributes.put("ScaleFactor", NumericArray.ofDoubles(scales));
    attributes.put(
        "AddOffset",
        NumericArray.ofDoubles(
            IntStream.range(0, scales.length)
                .mapToDouble(band -> 0 - scales[band] * offsets[band])
                .toArray()));
  }
}
