<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>dev.keelson</groupId>
  <artifactId>keelson</artifactId>
  <version>0.7.0-SNAPSHOT</version>
  <packaging>pom</packaging>
  <name>Keelson</name>
  <description>A durable message streaming service in which a slow disk is a non-event.</description>

  <!-- Each may use those before it. -->
  <modules>
    <module>core</module>
    <module>server</module>
    <module>tools</module>
  </modules>

  <properties>
    <maven.compiler.release>25</maven.compiler.release>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
    <kafka.version>4.4.0</kafka.version>
    <aws.version>2.59.7</aws.version>
    <netty.version>4.2.21.Final</netty.version>
    <picocli.version>4.7.7</picocli.version>
    <!-- bin/keelson builds in a folder of its own, so that it never disturbs a test run. -->
    <build.folder>${maven.multiModuleProjectDirectory}/target</build.folder>
    <!-- A test that is named with -Dtest or -Dit.test is in only one of the modules. -->
    <surefire.failIfNoSpecifiedTests>false</surefire.failIfNoSpecifiedTests>
    <failsafe.failIfNoSpecifiedTests>false</failsafe.failIfNoSpecifiedTests>
    <!-- Test JVMs that run at once. bin/check raises these with the number of cores. -->
    <unit.forks>1</unit.forks>
    <process.forks>1</process.forks>
    <!-- In each JVM, the threads for a class that is marked @Execution(CONCURRENT). -->
    <unit.threads>1</unit.threads>
    <test.heap>2g</test.heap>
    <test.jvm.options>
      -Xmx${test.heap} -XX:ParallelGCThreads=2 --add-opens java.base/jdk.internal.misc=ALL-UNNAMED
      --add-opens java.base/sun.security.ssl=ALL-UNNAMED
      --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow
    </test.jvm.options>
  </properties>

  <!-- What every module has. Each lists the rest in its own pom.xml. -->
  <dependencies>
    <dependency><groupId>org.jspecify</groupId><artifactId>jspecify</artifactId><version>1.0.1</version><scope>provided</scope></dependency>
    <dependency><groupId>org.junit.jupiter</groupId><artifactId>junit-jupiter</artifactId><version>6.1.3</version><scope>test</scope></dependency>
    <dependency><groupId>org.assertj</groupId><artifactId>assertj-core</artifactId><version>3.27.7</version><scope>test</scope></dependency>
  </dependencies>

  <build>
    <directory>${build.folder}/${project.artifactId}</directory>
    <finalName>${project.artifactId}</finalName>
    <plugins>
      <plugin><artifactId>maven-resources-plugin</artifactId><version>3.3.1</version></plugin>
      <plugin><artifactId>maven-compiler-plugin</artifactId><version>3.14.1</version></plugin>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <version>3.4.2</version>
        <configuration><skipIfEmpty>true</skipIfEmpty></configuration>
        <!-- The tests of a module use the simulator and the fixtures of the modules before it. -->
        <executions>
          <execution><goals><goal>test-jar</goal></goals></execution>
        </executions>
      </plugin>
      <plugin><artifactId>maven-dependency-plugin</artifactId><version>3.8.1</version></plugin>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <version>3.5.6</version>
        <configuration>
          <argLine>${test.jvm.options}</argLine>
          <workingDirectory>${maven.multiModuleProjectDirectory}</workingDirectory>
          <forkCount>${unit.forks}</forkCount>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-failsafe-plugin</artifactId>
        <version>3.5.6</version>
        <configuration>
          <argLine>${test.jvm.options}</argLine>
          <workingDirectory>${maven.multiModuleProjectDirectory}</workingDirectory>
          <forkCount>${process.forks}</forkCount>
          <!-- The default is the file system's order, which may leave the longest class for last. -->
          <runOrder>alphabetical</runOrder>
          <classesDirectory>${project.build.outputDirectory}</classesDirectory>
        </configuration>
        <executions>
          <execution><goals><goal>integration-test</goal><goal>verify</goal></goals></execution>
        </executions>
      </plugin>
      <plugin>
        <groupId>com.diffplug.spotless</groupId>
        <artifactId>spotless-maven-plugin</artifactId>
        <version>3.11.0</version>
        <configuration>
          <java>
            <googleJavaFormat><version>1.33.0</version></googleJavaFormat>
          </java>
        </configuration>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <!-- bin/check fails on any warning from this. -->
    <profile>
      <id>lint</id>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-compiler-plugin</artifactId>
            <configuration>
              <compilerArgs>
                <arg>-Xlint:all,-processing,-serial,-classfile,-path,-restricted</arg>
                <arg>-Xmaxwarns</arg><arg>1000</arg>
                <arg>-XDcompilePolicy=simple</arg>
                <arg>--should-stop=ifError=FLOW</arg>
                <!-- Off: ordinals are our wire format; Netty returns a future from every write;
                     records hold arrays where a copy would cost and equality is not used. -->
                <arg>-Xplugin:ErrorProne -XepAllErrorsAsWarnings -Xep:EnumOrdinal:OFF -Xep:FutureReturnValueIgnored:OFF -Xep:ArrayRecordComponent:OFF -XepOpt:NullAway:OnlyNullMarked=true -XepOpt:NullAway:JSpecifyMode=true -XepOpt:NullAway:HandleTestAssertionLibraries=true</arg>
              </compilerArgs>
              <annotationProcessorPaths>
                <path><groupId>com.google.errorprone</groupId><artifactId>error_prone_core</artifactId><version>2.50.0</version></path>
                <path><groupId>com.uber.nullaway</groupId><artifactId>nullaway</artifactId><version>0.13.8</version></path>
              </annotationProcessorPaths>
            </configuration>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
