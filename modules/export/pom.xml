<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.kelvin</groupId>
    <artifactId>kelvin</artifactId>
    <version>0.7.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>kelvin-export</artifactId>
  <description>NetCDF, GeoTIFF and PNG from a Zarr result</description>

  <dependencies>
    <dependency>
      <groupId>io.kelvin</groupId>
      <artifactId>kelvin-result</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.kelvin</groupId>
      <artifactId>kelvin-fakes</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
