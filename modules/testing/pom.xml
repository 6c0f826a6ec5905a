<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.kelvin</groupId>
    <artifactId>kelvin</artifactId>
    <version>0.7.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>kelvin-testing</artifactId>
  <description>Simulation, fault injection and architecture tests</description>

  <dependencies>
    <dependency>
      <groupId>io.kelvin</groupId>
      <artifactId>kelvin-cli</artifactId>
      <version>${project.version}</version>
      <exclusions>
        <!-- The simulation has its own provider, which adds log records to a seed's trace. -->
        <exclusion>
          <groupId>org.slf4j</groupId>
          <artifactId>slf4j-simple</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>io.kelvin</groupId>
      <artifactId>kelvin-fakes</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <version>1.4.1</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
