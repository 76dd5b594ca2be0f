version: "2"
linters:
  default: standard
  enable: [copyloopvar, errorlint, lll, misspell, nilerr, unconvert, usestdlibvars]
  settings:
    lll:
      line-length: 140
  exclusions:
    presets: [std-error-handling]
    rules:
      - linters: [lll]
        path: _test\.go$
      - linters: [lll]
        path-except: ^internal/(access|cluster|delivery|metadata|recovery|replica|segment|streamlog)/
formatters:
  enable: [gofmt]
