<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 http://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>org.ldfi</groupId>
    <artifactId>ldfi</artifactId>
    <version>0.7.0</version>
  </parent>

  <artifactId>ldfi-core</artifactId>
  <description>The model, the mesh emulator, the search and the campaign logic</description>

  <properties>
    <fastutil.version>8.5.19</fastutil.version>
  </properties>

  <dependencies>
    <dependency>
      <groupId>it.unimi.dsi</groupId>
      <artifactId>fastutil</artifactId>
      <version>${fastutil.version}</version>
    </dependency>
    <dependency>
      <groupId>tools.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
      <version>${jackson.version}</version>
    </dependency>
    <dependency>
      <groupId>org.snakeyaml</groupId>
      <artifactId>snakeyaml-engine</artifactId>
      <version>3.2</version>
    </dependency>
    <dependency>
      <groupId>org.apache.commons</groupId>
      <artifactId>commons-text</artifactId>
      <version>1.15.0</version>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <!-- Writes the digest that org.ldfi.solver.SearchVersion reads. -->
        <artifactId>maven-antrun-plugin</artifactId>
        <version>3.2.0</version>
        <executions>
          <execution>
            <phase>process-resources</phase>
            <goals>
              <goal>run</goal>
            </goals>
            <configuration>
              <target>
                <!-- Task ids may follow the iteration order of this library's hash tables, which no release promises. -->
                <echo file="${project.build.directory}/fastutil-version" message="${fastutil.version}"/>
                <!-- A new package is covered unless it is listed here as having no effect on results or tasks. -->
                <delete dir="${project.build.directory}/search-sources" quiet="true"/>
                <copy todir="${project.build.directory}/search-sources" encoding="UTF-8">
                  <fileset dir="${project.basedir}/src/main" includes="java/** protobuf/**">
                    <exclude name="java/org/ldfi/campaign/*.java"/>
                    <exclude name="java/org/ldfi/campaign/scheduler/**"/>
                    <exclude name="java/org/ldfi/campaign/worker/**"/>
                    <exclude name="java/org/ldfi/files/**"/>
                    <exclude name="java/org/ldfi/mesh/generator/**"/>
                    <exclude name="java/org/ldfi/oracle/**"/>
                  </fileset>
                  <filterchain>
                    <tokenfilter>
                      <filetokenizer/>
                      <!-- Keeps each text block, string and character literal, and replaces comments and white space with one space. -->
                      <replaceregex flags="gs" replace="\1 "
                          pattern="(&quot;{3}(?:[^&quot;\\]++|\\.|&quot;(?!&quot;&quot;))*+&quot;{3}|&quot;(?:[^&quot;\\]++|\\.)*+&quot;|'(?:[^'\\]++|\\.)*+')|(?:\s++|//[^\r\n]*+|/\*.*?\*/)++"/>
                    </tokenfilter>
                  </filterchain>
                </copy>
                <checksum algorithm="SHA-256" totalproperty="search.digest" forceoverwrite="true" todir="${project.build.directory}/checksums">
                  <fileset dir="${project.build.directory}/search-sources"/>
                  <fileset dir="${project.basedir}/src/main" includes="resources/**"/>
                  <fileset file="${project.build.directory}/fastutil-version"/>
                </checksum>
                <echo file="${project.build.outputDirectory}/org/ldfi/solver/search-version" message="${search.digest}"/>
              </target>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <!-- Mutation testing of the search with PIT. benchmarks/README.md describes the command and its properties. -->
    <profile>
      <id>mutation</id>
      <properties>
        <mutation.classes>org.ldfi.lineage.*,org.ldfi.solver.*</mutation.classes>
        <mutation.tests>org.ldfi.differential.MutationCases</mutation.tests>
        <mutation.limit>1000000</mutation.limit>
        <mutation.cases>200</mutation.cases>
        <mutation.threads>4</mutation.threads>
      </properties>
      <build>
        <plugins>
          <plugin>
            <groupId>org.pitest</groupId>
            <artifactId>pitest-maven</artifactId>
            <version>1.30.2</version>
            <dependencies>
              <dependency>
                <groupId>org.pitest</groupId>
                <artifactId>pitest-junit5-plugin</artifactId>
                <version>1.2.3</version>
              </dependency>
            </dependencies>
            <configuration>
              <targetClasses>${mutation.classes}</targetClasses>
              <targetTests>${mutation.tests}</targetTests>
              <excludedClasses>org.ldfi.*.proto.*</excludedClasses>
              <features>+CLASSLIMIT(limit[${mutation.limit}])</features>
              <threads>${mutation.threads}</threads>
              <outputFormats>HTML,CSV</outputFormats>
              <parseSurefireArgLine>false</parseSurefireArgLine>
              <jvmArgs>-Xmx1g,-XX:+UseSerialGC,-Dmutation.cases=${mutation.cases}</jvmArgs>
            </configuration>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
