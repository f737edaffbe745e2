node_id: node1
data_dir: /var/lib/bilberry
store_url: s3://backups/production
admin_token: secret-admin-token
cluster_secret: secret-cluster-value
token_keys:
  - secret-token-key-new-of-32-bytes
  - secret-token-key-old
retention: 48h
max_log_bytes: 4GiB
log_replicas: 0
allow_plaintext: false
