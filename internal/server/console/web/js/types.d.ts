// The bodies of the admin API, as far as the console reads them. Times are RFC 3339 strings.

export interface Receipt { txid: number; timestamp: string; checksum: string }
export interface TxidRange { from_txid: number; to_txid: number; from_time: string; to_time: string }
export interface Failure { code: string; message: string }
export interface TenantEntry { name: string; id: string; owner: string; created_at: string; deleted_at?: string; name_reused?: boolean; name_unconfirmed?: boolean }
export interface ListedTenant extends TenantEntry { size_bytes: number; lag_seconds: number; protected: boolean }
export interface TenantList<Entry> { tenants: Entry[]; next_cursor?: string; missing_nodes?: string[] }
/** The console adds address, the name or `id:ID` in the tenant's paths. A name can be reused, so calls also send id. */
export interface TenantReference { address: string; name: string; id: string }

export interface TenantStatus extends TenantEntry, TenantReference {
  commit_txid: number;
  backup_txid: number;
  backup_time: string;
  lag_seconds: number;
  generation: string;
  restorable: TxidRange[];
  lost: TxidRange[];
  verified_at: string | null;
  protected: boolean;
  snapshot_pending_since?: string;
  size_bytes: number;
  settings?: { retention?: string };
  forked_from?: { tenant: string; txid: number };
  /** The time at which a fork is deleted. */
  expires_at?: string;
  source?: Source;
  uncaptured?: TxidRange[];
  uncertain?: TxidRange[];
}

export interface Source { state: "copying" | "following" | "resyncing" | "silent"; host: string; path: string; last_contact_at: string; copied_bytes?: number; file_removed?: boolean }

export interface Generation {
  parent: { tenant: string; tenant_id: string; txid: number } | null;
  reason: string;
  base_txid: number;
  created_at: string;
  snapshot_pending: boolean;
  snapshot_bytes: number;
  segments: { size_bytes: number }[];
}

export interface FleetNode {
  id: string;
  failure_domain: string;
  draining: boolean;
  health: { ready: boolean; store_available: boolean; problems: string[]; lacks_replica?: boolean; waiting_tenants?: string[] };
  version: string;
  tenant_count: number;
  log_bytes: number;
  disk_free_bytes: number;
  error?: string;
  may_own_tenants?: boolean;
}

export interface Fleet {
  tenant_count: number;
  unprotected_count: number;
  size_bytes: number;
  lag: { max_seconds: number | null; tenant_count: number }[];
  nodes: FleetNode[];
  worst: TenantStatus[];
  unprotected: TenantStatus[];
  incomplete_count: number;
  incomplete: string[];
  down_count?: number;
  down?: string[];
  mirrors?: FleetMirror[];
}

export interface MirrorStatus { lag_seconds: number; failed_count: number; source_behind_count: number; damaged_object_count: number }
export interface FleetMirror { url: string; status?: MirrorStatus; error?: string }

export interface RecoveryResult extends TenantStatus { receipt: Receipt; undo_txid: number; discarded_commit_count: number | null; unknown_count_reason?: string }
export interface VerifyResult { ok: boolean; damaged: Failure[]; lost: TxidRange[]; protected: boolean }
export interface Mark { name: string; receipt: Receipt; expires_at?: string; restorable: boolean }

export interface RowCounts { inserted: number; updated: number; deleted: number }
export interface TableCounts extends RowCounts { name: string }
export interface Commit {
  txid: number;
  timestamp: string;
  counted: boolean;
  schema_changed: boolean | null;
  page_count: number | null;
  tables: TableCounts[];
  schema_tables?: string[];
  origin?: string;
}
export interface CommitPage { commits: Commit[]; next_cursor?: string }

/** The console adds totalByteCount to a value of which it has read only a prefix. */
export interface TaggedValue { type: "null" | "integer" | "float" | "text" | "blob"; value?: string | number | TaggedValue; base64?: string; totalByteCount?: number }
/** Hrana tags every value, and a diff only those that JSON lacks. */
export type SqlValue = null | number | string | TaggedValue;
export type Row = Record<string, SqlValue>;
export type PipelineResult =
  | { type: "ok"; response: { result: { cols: { name: string }[]; rows: TaggedValue[][] } } }
  | { type: "error"; error: Failure };
export interface RowChange { table: string; operation: "insert" | "update" | "delete"; key: Row; before: Row | null; after: Row | null }
export interface SchemaChange { type: string; name: string; old_name?: string; operation: string; before: string | null; after: string | null }
export interface DiffPage { schema_changes: SchemaChange[]; changes: RowChange[]; next_cursor?: string }

export interface RevertResult extends RowCounts {
  tables: TableCounts[];
  conflict_count: number;
  conflicts: { table: string; key: Row; reason: string; txid?: number }[];
  txid?: number;
  commit_txid: number;
}
export interface RestoreTableResult {
  table: string;
  row_count: number;
  replaced_row_count?: number;
  indexes: string[];
  triggers: string[];
  broken_triggers?: string[];
  search_indexes: string[];
  orphan_count?: number;
  receipt: Receipt;
  undo_txid: number;
  commit_txid: number;
}

export type Operation = {
  id: string;
  tenant: string;
  /** Added by the console to a restore of a deleted tenant. */
  isUndeletion?: boolean;
  /** Added by the console to a restore that undoes those of many tenants. */
  isUndo?: boolean;
  /** Added by the console to a revert (what it reverts) and to a table restore (its source table). */
  subject?: string;
  state: "running" | "succeeded" | "failed";
  completed_bytes: number;
  total_bytes: number;
  finished_at: string;
  error?: Failure;
} & (
  | { kind: "fork"; result: RecoveryResult }
  | { kind: "restore"; result: RecoveryResult }
  | { kind: "verify"; result: VerifyResult }
  | { kind: "revert"; result: RevertResult }
  | { kind: "restore-table"; result: RestoreTableResult }
);

// The console's own types. Times are Unix milliseconds.

export type Child = Node | string | false | null | undefined;
export type Tone = "good" | "warning" | "bad" | "neutral";
export interface Interval { start: number; end: number }
/** It includes both ends, and is empty if first exceeds last. */
export interface TxidInterval { first: number; last: number }
export interface Bucket extends Interval { commitCount: number }
/** buckets has only those with commits. */
export interface Activity { buckets: Bucket[]; bucketDuration: number }
export interface Column<Item> { title: Child; numeric?: boolean; render(row: Item): Child }
export interface InspectorTab { element: HTMLElement; showCommit(commit: Receipt): void }
/** The result of a dry run. Without a request there is nothing to confirm. label is that of the button. */
export interface Plan<Request> { content: Child[]; request?: Request; label?: string }

/** The lists are newest first. */
export interface Highlights {
  interval: TxidInterval;
  largeRowCount: number;
  schemaChanges: Commit[];
  largeCommits: Commit[];
  hasUncounted: boolean;
  isTruncated: boolean;
}

export interface TimelineListener {
  /** time is a whole second, or Infinity for the present. */
  onSelect(time: number): void;
  onInspect(txid: number): void;
  /** isAdvance is set if the view has only followed the present. */
  onPeriodChange(status: TenantStatus, period: TxidInterval, isAdvance: boolean): void;
}

/** The actions that take back a change. Each asks for a confirmation. */
export interface Undo {
  restoreTxid(txid: number, warning?: string): void;
  restoreTableAt(txid: number, table: string): void;
  revertCommits(interval: TxidInterval, table: string): void;
}
