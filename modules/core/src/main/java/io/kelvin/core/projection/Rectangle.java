package io.kelvin.core.projection;

/** A closed rectangle on a map. */
public record Rectangle(Interval x, Interval y) {
  public boolean intersects(Rectangle other) {
    return x.intersects(other.x) && y.intersects(other.y);
  }

  public Rectangle unite(Rectangle other) {
    return new Rectangle(x.unite(other.x), y.unite(other.y));
  }
}
