<?xml version="1.0" encoding="UTF-8"?>
<!-- Run by bin/image, which lays out the files and gives the image.* properties. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>dev.keelson</groupId>
  <artifactId>keelson-image</artifactId>
  <version>0</version>

  <properties>
    <image.base>eclipse-temurin:25-jre</image.base>
    <image.architecture>amd64</image.architecture>
  </properties>

  <build>
    <directory>${image.work}</directory>
    <plugins>
      <plugin>
        <groupId>com.google.cloud.tools</groupId>
        <artifactId>jib-maven-plugin</artifactId>
        <version>3.5.2</version>
        <configuration>
          <from>
            <image>${image.base}</image>
            <platforms>
              <platform><architecture>${image.architecture}</architecture><os>linux</os></platform>
            </platforms>
          </from>
          <to><image>${image.name}</image></to>
          <outputPaths><tar>${image.tar}</tar></outputPaths>
          <container>
            <!-- The launcher becomes the JVM, so the node itself gets SIGTERM. -->
            <entrypoint><arg>/opt/keelson/bin/keelson</arg></entrypoint>
            <args><arg>server</arg></args>
            <mainClass>dev.keelson.boot.InMemoryMain</mainClass>
            <!-- Group 0 may write the data folder, so the image also runs under any other user id. -->
            <user>10001:0</user>
            <workingDirectory>/var/lib/keelson</workingDirectory>
            <volumes><volume>/var/lib/keelson</volume></volumes>
            <ports><port>7100</port><port>8080</port><port>9092</port></ports>
            <environment>
              <!-- Below the volume's root, where a file system keeps its lost+found. -->
              <KEELSON_DATA>/var/lib/keelson/data</KEELSON_DATA>
              <KEELSON_MEMORY>auto</KEELSON_MEMORY>
              <KEELSON_LISTEN>0.0.0.0:9092</KEELSON_LISTEN>
              <KEELSON_PEER_LISTEN>0.0.0.0:7100</KEELSON_PEER_LISTEN>
              <KEELSON_HTTP_LISTEN>0.0.0.0:8080</KEELSON_HTTP_LISTEN>
            </environment>
            <labels>
              <org.opencontainers.image.title>Keelson</org.opencontainers.image.title>
              <org.opencontainers.image.version>${image.version}</org.opencontainers.image.version>
            </labels>
          </container>
          <extraDirectories>
            <paths>
              <path>${image.work}/libraries</path>
              <path>${image.work}/program</path>
            </paths>
            <permissions>
              <permission><file>/opt/keelson/bin/*</file><mode>755</mode></permission>
              <permission><file>/var/lib/keelson</file><mode>770</mode></permission>
            </permissions>
          </extraDirectories>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
