package io.kelvin.ingest.cf;

import static io.kelvin.format.PackedType.FLOAT32;
import static io.kelvin.format.PackedType.FLOAT64;
import static io.kelvin.format.PackedType.INT16;
import static io.kelvin.format.PackedType.INT32;
import static io.kelvin.format.PackedType.INT8;
import static io.kelvin.format.PackedType.UINT16;
import static io.kelvin.format.PackedType.UINT8;
import static io.kelvin.ingest.Readings.assertRefused;
import static io.kelvin.ingest.Readings.decode;
import static io.kelvin.ingest.Readings.parseOptions;
import static io.kelvin.ingest.cf.PackingTest.assertDecodes;
import static io.kelvin.ingest.cf.PackingTest.createFile;
import static java.lang.Double.NaN;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import io.kelvin.format.PackedType;
import io.kelvin.ingest.IngestOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Scaling, missing values and signedness that are not stated as CF prescribes. */
class PackingConventionsTest {
  private static MemoryFile createHdf4File(
      PackedType type, double value, double scale, double offset) {
    return createFile(type, value)
        .set("scale_factor", FLOAT64, scale)
        .set("add_offset", FLOAT64, offset)
        .set("calibrated_nt", INT32, 22);
  }

  @ParameterizedTest
  @CsvSource({
    "Slope, Intercept",
    "Slope, Offset",
    "SCALE FACTOR, OFFSET",
    "scale, offset",
    "gain, intercept",
    "scaling_factor, scaling_offset",
    "Scale_Factor, Add_Offset"
  })
  void readsOtherScalingNames(String scaleName, String offsetName) {
    assertDecodes(
        createFile(UINT16, 15000).set(scaleName, FLOAT32, 0.01).set(offsetName, FLOAT32, 100), 250);
  }

  @Test
  void ignoresOtherNamesBesideCfScaleOrWithoutNumber() {
    assertDecodes(
        createFile(INT16, 4)
            .set("scale_factor", FLOAT64, 2)
            .set("Slope", FLOAT64, 3)
            .set("offset", FLOAT64, 1),
        8);
    assertDecodes(createFile(INT16, 4).set("scale", "linear").set("offset", INT32, 512), 4);
    assertDecodes(createFile(INT16, 4).set("Slope", FLOAT32, 0), 4);
  }

  @Test
  void dividesByLandSafFactor() {
    assertDecodes(createFile(INT16, 2500).set("SCALING_FACTOR", FLOAT64, 100), 25);
  }

  @Test
  void scalesEachComponent() {
    MemoryFile file =
        MemoryFile.createPoints(3)
            .add("/v", "band=2 n=3", INT16)
            .set("Slope", FLOAT32, 2, 4)
            .set("Intercept", FLOAT32, 1, 1);
    assertArrayEquals(new double[] {1, 3, 5}, decode(file.read(), "v_0"));
    assertArrayEquals(new double[] {13, 17, 21}, decode(file.read(), "v_1"));
    assertRefused(() -> file.set("Slope", FLOAT32, 1, 2, 3).read(), "2 components", "--scale /v=");
  }

  private static MemoryFile createJpssFile(double... factors) {
    return MemoryFile.createPoints(3)
        .add("/All_Data/ATMS-SDR_All/v", "n=3", UINT16, 100, 65528, 65533)
        .add("/All_Data/ATMS-SDR_All/vFactors", "m=4", FLOAT32, factors)
        .add("/All_Data/ATMS-SDR_All/angle", "n=3", FLOAT32, 1, -999.3, -999.9);
  }

  @Test
  void appliesJpssFactorsAndMissingValues() {
    MemoryFile file = createJpssFile(-999.3, -999.3, 0.5, 200);
    assertDecodes(file, 250, NaN, NaN);
    assertArrayEquals(new double[] {1, NaN, NaN}, decode(file.read(), "angle"));
    assertRefused(createJpssFile(1, 200, 0.5, 200)::read, "vFactors", "granules");
  }

  @Test
  void subtractsHdf4OffsetBeforeScaling() {
    assertDecodes(createHdf4File(INT16, 10000, 0.01, -15000), 250);
    assertDecodes(
        MemoryFile.createWithStartTime()
            .set("HDFEOSVersion", "HDFEOS_V2.19")
            .add("/lat", "n=1")
            .add("/lon", "n=1")
            .add("/v", "n=1", INT16, 10000)
            .set("scale_factor", FLOAT64, 0.01)
            .set("add_offset", FLOAT64, -15000),
        250);
  }

  @Test
  void doesNotSubtractOffsetOfRepackedNegativeValues() {
    assertDecodes(createHdf4File(INT16, 32767, 10.0 / 65534, -35), -30);
    assertDecodes(createHdf4File(INT16, 32766, -10.0 / 65532, -35), -40);
    assertRefused(createHdf4File(INT16, 0, 0.0002, -35)::read, "--scale /v=2.0E-4:-35.0");
    assertRefused(createHdf4File(INT16, 0, 2000.0 / 65534, -4000)::read, "HDF4", "--scale");
  }

  @Test
  void recognizesCfEquationInHdf4Variable() {
    assertDecodes(createHdf4File(UINT8, 250, 0.002, 0.49), 0.99);
    assertDecodes(createHdf4File(INT16, 10000, 0.01, 150).set("units", "K"), 250);
    assertDecodes(
        createHdf4File(UINT8, 70, 1, -65).set("usage", "data * scale_factor + add_offset"), 5);
  }

  @Test
  void refusesAmbiguousScalingUnlessScaleIsGiven() {
    MemoryFile file = createHdf4File(UINT8, 70, 1, -65);
    assertRefused(file::read, "--scale /v=1.0:65.0", "--scale /v=1.0:-65.0");
    assertArrayEquals(new double[] {5}, decode(file.read("--scale", "/v=1.0:-65.0"), "v"));
    assertRefused(createHdf4File(INT16, 5000, 10000, 0)::read, "divisor", "--scale /v=1.0E-4:0.0");
    assertRefused(createFile(INT16, 1).set("scale", FLOAT32, 100)::read, "divisor");
    assertRefused(createFile(FLOAT32, 1).set("Slope", FLOAT32, 0.5)::read, "applied already");
    assertRefused(
        createFile(INT16, 1).set("Slope", FLOAT32, 0.5).set("Scaling", "logarithmic")::read,
        "logarithmic",
        "--scale /v=0.5:0.0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"0", "NaN", "1:Infinity", "0,5", "1:2:3", ""})
  void refusesMalformedScale(String text) {
    assertRefused(() -> parseOptions("--scale", text), "--scale");
  }

  @Test
  void keepsOptionsTextOfStoredTiles() {
    assertEquals(
        "IngestOptions[lat=null, lon=null, time=null, variables=[], fillValues={}, validRanges={}]",
        IngestOptions.DEFAULTS.toString());
    assertNotEquals(IngestOptions.DEFAULTS.toString(), parseOptions("--scale", "2").toString());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "FillValue",
        "fill_value",
        "_Fillvalue",
        "MISSING_VALUE",
        "CodeMissingValue",
        "Error_DN",
        "bad_value_scaled",
        "no_data"
      })
  void readsOtherMissingValueNames(String name) {
    assertDecodes(createFile(INT16, -99, 1).set(name, INT32, -99), NaN, 1);
    assertDecodes(createFile(FLOAT32, -9999.9, 1).set(name, "-9999.9"), NaN, 1);
  }

  @Test
  void appliesGlobalMissingValueToVariablesWithoutTheirOwn() {
    MemoryFile file =
        MemoryFile.createWithStartTime()
            .set("missing_value", INT32, -99)
            .add("/lat", "n=2")
            .add("/lon", "n=2", -99, 0)
            .add("/v", "n=2", INT16, -99, 1)
            .add("/bytes", "n=2", UINT8, 157, 1)
            .add("/own", "n=2", INT16, -99, 1)
            .set("_FillValue", INT16, 1);
    assertDecodes(file, NaN, 1);
    assertArrayEquals(new double[] {-99, 0}, decode(file.read(), "lon"));
    assertArrayEquals(new double[] {157, 1}, decode(file.read(), "bytes"));
    assertArrayEquals(new double[] {-99, NaN}, decode(file.read(), "own"));
  }

  @Test
  void convertsMissingValueOfOtherType() {
    assertDecodes(createFile(UINT8, 255, 1).set("missing_value", INT8, -1), NaN, 1);
    assertDecodes(createFile(INT16, -1, 1).set("FillValue", UINT16, 65535), NaN, 1);
    assertDecodes(createFile(INT8, -1, 1).set("missing_value", INT16, 255), NaN, 1);
    assertDecodes(
        createFile(INT8, -15).set("_Unsigned", "true").set("missing_value", INT16, -9999), 241);
    assertDecodes(createFile(FLOAT64, -9999.9, 1).set("missing_value", FLOAT32, -9999.9), NaN, 1);
    assertDecodes(
        createFile(INT16, -9999, 10)
            .set("scale_factor", FLOAT32, 0.1)
            .set("missing_value", FLOAT32, -999.9),
        NaN,
        1);
  }

  @Test
  void readsOtherStatementsOfSignedness() {
    assertDecodes(createFile(UINT8, 200).set("_Unsigned", "false"), -56);
    assertDecodes(createFile(INT8, -56).set("_Unsigned", INT8, 1), 200);
    assertDecodes(createFile(INT8, -56).set("signedness", "unsigned"), 200);
    assertDecodes(createFile(INT8, -56, -1).set("valid_range", INT16, 0, 254), 200, NaN);
    assertDecodes(createFile(INT8, -56, -1).set("valid_range", INT8, 0, -2), 200, NaN);
  }

  @Test
  void doesNotTakeMapScaleForPacking() {
    assertDecodes(createFile(INT16, 4).set("scale", FLOAT64, 30).set("flag_values", INT16, 4), 4);
    assertRefused(createFile(INT16, 4).set("scale", FLOAT64, 30)::read, "--scale /v=1.0:0.0");
  }

  @Test
  void impliesUnsignedOnlyWhereValuesNeedIt() {
    MemoryFile file = createFile(INT16, 4, -9999).set("valid_range", INT32, 0, 65535);
    assertRefused(file::read, "--fill /v=-9999");
    assertArrayEquals(new double[] {4, NaN}, decode(file.read("--fill", "v=-9999"), "v"));
    assertArrayEquals(
        new double[] {4, 55537}, decode(file.read("--valid-range", "v=0:65535"), "v"));
    MemoryFile positive = createFile(INT16, 4, -1).set("valid_range", INT32, 0, 50000);
    assertDecodes(positive, 4, NaN);
    assertEquals(INT16, positive.read().variables().getFirst().type());
  }
}
