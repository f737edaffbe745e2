version: "2"

run:
  allow-parallel-runners: true

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - durationcheck
    - errname
    - errorlint
    - exhaustive
    - forbidigo
    - funlen
    - gocognit
    - gocritic
    - makezero
    - nilnesserr
    - nolintlint
    - revive
    - unconvert
    - usestdlibvars
    - wastedassign
  settings:
    forbidigo:
      forbid:
        - pattern: ^(os\.(Create.*|Mkdir.*|Open.*|Read(Dir|File)|Remove.*|Rename|L?[sS]tat|Truncate|WriteFile|Link|Symlink)|filepath\.(Walk.*|Glob)|renameio\..*|unix\.(F(allocate|datasync|lock|sync)|Statfs|SyncFileRange))$
          msg: a node makes file calls through vfs.FS, so that a simulation sees them
        - pattern: ^chain\.Now$
          msg: a node reads wall time from its clock.Clock, which one wrong machine cannot move
    funlen:
      lines: 60
      statements: 50
    gocognit:
      min-complexity: 30
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    presets:
      - std-error-handling
    paths:
      - node_modules
    rules:
      # Only switches on manifest.State must name every value: one that forgets Fence may delete data.
      - text: switch of type ([^m]|m[^a]|manifest\.[^S])
        linters: [exhaustive]
      - path: (_test\.go|^(cmd|test)/|^internal/(base/vfs|base/clock|sqlite/engine/enginetest|log/stream/streamtest|control/config|testsupport|tools)/)
        linters: [forbidigo]
      # The agent is no node, and its locks and mappings need descriptors.
      - path: ^internal/(sqlite/walreader|server/agent)/
        linters: [forbidigo]
      - path: _test\.go
        linters: [bodyclose, funlen, gocognit]

formatters:
  enable:
    - gofmt

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
