package io.kelvin.core;

/** A vector from the centre of a spherical Earth. Every machine computes the same bits. */
public record Vector3(double x, double y, double z) {
  /** Returns the unit vector of a position. */
  public static Vector3 fromDegrees(double latitude, double longitude) {
    double cosine = StrictMath.cos(StrictMath.toRadians(latitude));
    return new Vector3(
        cosine * StrictMath.cos(StrictMath.toRadians(longitude)),
        cosine * StrictMath.sin(StrictMath.toRadians(longitude)),
        StrictMath.sin(StrictMath.toRadians(latitude)));
  }

  public double getLatitude() {
    return StrictMath.toDegrees(StrictMath.atan2(z, Math.sqrt(x * x + y * y)));
  }

  public double getLongitude() {
    return StrictMath.toDegrees(StrictMath.atan2(y, x));
  }

  public double getLength() {
    return Math.sqrt(dot(this));
  }

  public Vector3 normalize() {
    double length = getLength();
    return new Vector3(x / length, y / length, z / length);
  }

  public Vector3 add(Vector3 other) {
    return new Vector3(x + other.x, y + other.y, z + other.z);
  }

  public Vector3 subtract(Vector3 other) {
    return new Vector3(x - other.x, y - other.y, z - other.z);
  }

  public double dot(Vector3 other) {
    return x * other.x + y * other.y + z * other.z;
  }

  public Vector3 cross(Vector3 other) {
    return new Vector3(
        y * other.z - z * other.y, z * other.x - x * other.z, x * other.y - y * other.x);
  }
}
