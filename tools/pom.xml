<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>dev.keelson</groupId><artifactId>keelson</artifactId><version>0.7.0-SNAPSHOT</version></parent>
  <artifactId>keelson-tools</artifactId>
  <description>
    Every command but `server`, the benchmark, the demo and local clusters. Its tests run real
    processes. None of it is on the class path of a node.
  </description>

  <dependencies>
    <dependency><groupId>dev.keelson</groupId><artifactId>keelson-core</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>dev.keelson</groupId><artifactId>keelson-server</artifactId><version>${project.version}</version></dependency>
    <!-- With the JDK's TLS, a benchmark's thousands of clients cost more than the node that they measure. -->
    <dependency>
      <groupId>io.netty</groupId><artifactId>netty-tcnative-boringssl-static</artifactId><version>2.0.85.Final</version><classifier>linux-x86_64</classifier><scope>runtime</scope>
      <exclusions><exclusion><groupId>io.netty</groupId><artifactId>netty-tcnative-boringssl-static</artifactId></exclusion></exclusions>
    </dependency>
    <dependency><groupId>org.bouncycastle</groupId><artifactId>bcpkix-jdk18on</artifactId><version>1.87</version></dependency>

    <dependency><groupId>dev.keelson</groupId><artifactId>keelson-core</artifactId><version>${project.version}</version><type>test-jar</type><scope>test</scope></dependency>
    <dependency><groupId>dev.keelson</groupId><artifactId>keelson-server</artifactId><version>${project.version}</version><type>test-jar</type><scope>test</scope></dependency>
    <!-- Without its 200 MB of Node.js binaries: the test runs it on the one that is installed. -->
    <dependency>
      <groupId>com.microsoft.playwright</groupId><artifactId>playwright</artifactId><version>1.64.0</version><scope>test</scope>
      <exclusions><exclusion><groupId>com.microsoft.playwright</groupId><artifactId>driver-bundle</artifactId></exclusion></exclusions>
    </dependency>
    <dependency><groupId>org.apache.kafka</groupId><artifactId>kafka-streams</artifactId><version>${kafka.version}</version><scope>test</scope></dependency>
    <dependency><groupId>org.eclipse.paho</groupId><artifactId>org.eclipse.paho.mqttv5.client</artifactId><version>1.2.5</version><scope>test</scope></dependency>
    <dependency><groupId>com.tngtech.archunit</groupId><artifactId>archunit</artifactId><version>1.5.1</version><scope>test</scope></dependency>
    <dependency>
      <groupId>org.apache.kafka</groupId><artifactId>kafka-tools</artifactId><version>${kafka.version}</version><scope>test</scope>
      <exclusions><exclusion><groupId>org.apache.kafka</groupId><artifactId>connect-runtime</artifactId></exclusion></exclusions>
    </dependency>
  </dependencies>
</project>
