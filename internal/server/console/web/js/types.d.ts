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
}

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

export interface RecoveryResult extends TenantStatus { receipt: Receipt; undo_txid?: number }
export interface VerifyResult { ok: boolean; damaged: Failure[]; lost: TxidRange[]; protected: boolean }

export interface Operation {
  id: string;
  kind: "fork" | "restore" | "verify";
  tenant: string;
  /** Added by the console to a restore of a deleted tenant. */
  isUndeletion?: boolean;
  state: "running" | "succeeded" | "failed";
  completed_bytes: number;
  total_bytes: number;
  finished_at: string;
  result: RecoveryResult | VerifyResult;
  error?: Failure;
}

// The console's own types. Times are Unix milliseconds.

export type Child = Node | string | false | null | undefined;
export type Tone = "good" | "warning" | "bad" | "neutral";
export interface Interval { start: number; end: number }
export interface Bucket extends Interval { commitCount: number }
/** buckets has only those with commits. */
export interface Activity { buckets: Bucket[]; bucketDuration: number }
export interface Column<Row> { title: string; numeric?: boolean; render(row: Row): Child }
