<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.kelvin</groupId>
    <artifactId>kelvin</artifactId>
    <version>0.1.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>kelvin-cli</artifactId>
  <description>Command line and local cluster launcher</description>

  <dependencies>
    <dependency>
      <groupId>io.kelvin</groupId>
      <artifactId>kelvin-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.kelvin</groupId>
      <artifactId>kelvin-ingest</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.kelvin</groupId>
      <artifactId>kelvin-synthetic</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.kelvin</groupId>
      <artifactId>kelvin-export</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.kelvin</groupId>
      <artifactId>kelvin-server</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
  </dependencies>
</project>
