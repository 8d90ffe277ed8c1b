<?xml version="1.0"?>
<!DOCTYPE module PUBLIC "-//Checkstyle//DTD Checkstyle Configuration 1.3//EN"
    "https://checkstyle.org/dtds/configuration_1_3.dtd">
<!-- Layout is the formatter's job; these rules cover names, size and common slips. -->
<module name="Checker">
  <module name="FileLength">
    <property name="max" value="600"/>
  </module>
  <module name="JavadocPackage"/>
  <module name="SuppressionSingleFilter">
    <property name="checks" value="JavadocPackage"/>
    <property name="files" value="[\\/](src[\\/]test|benchmarks[\\/]src)[\\/]"/>
  </module>
  <module name="SuppressWarningsFilter"/>

  <module name="TreeWalker">
    <module name="SuppressWarningsHolder"/>

    <module name="AvoidStarImport"/>
    <module name="RedundantImport"/>
    <module name="UnusedImports"/>
    <module name="UnusedLocalVariable"/>

    <module name="PackageName"/>
    <module name="TypeName"/>
    <module name="ConstantName"/>
    <module name="MemberName"/>
    <module name="ParameterName"/>
    <module name="LocalVariableName"/>
    <module name="RecordComponentName"/>
    <module name="MethodName">
      <property name="id" value="VerbFirst"/>
      <property name="format" value="^(${methodPrefixes})((e?s)?[A-Z0-9][a-zA-Z0-9]*)?$"/>
      <message key="name.invalidPattern"
               value="Method name ''{0}'' must start with a verb from config/checkstyle.properties."/>
    </module>
    <!-- A test's name states a behaviour, and an interface may declare the accessors of its records. -->
    <module name="SuppressionXpathSingleFilter">
      <property name="id" value="VerbFirst"/>
      <property name="query"
                value="//METHOD_DEF[MODIFIERS/ANNOTATION/IDENT[matches(@text, 'Test|Property')]]/IDENT
                       | //INTERFACE_DEF/OBJBLOCK/METHOD_DEF[not(SLIST) and not(PARAMETERS/PARAMETER_DEF)]/IDENT"/>
    </module>

    <module name="MethodLength">
      <property name="max" value="100"/>
    </module>
    <module name="NeedBraces"/>
    <module name="OneTopLevelClass"/>
    <module name="EmptyStatement"/>
    <module name="EqualsHashCode"/>
    <module name="FallThrough"/>
    <module name="ModifierOrder"/>
    <module name="SimplifyBooleanExpression"/>
    <module name="SimplifyBooleanReturn"/>
    <module name="StringLiteralEquality"/>
    <module name="UpperEll"/>
    <module name="EmptyCatchBlock"/>
    <module name="TodoComment">
      <property name="format" value="\b(TODO|FIXME)\b"/>
    </module>
  </module>
</module>
