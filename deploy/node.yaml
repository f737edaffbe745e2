# An example of /etc/bilberry/node.yaml. docs/operate/configuration.md lists every setting.
# Check the edited file with: bilberry doctor --config /etc/bilberry/node.yaml

# Different on each node. Other nodes connect to advertise_url.
node_id: node-1
advertise_url: https://node-1.example.com:8443
# Log replicas are chosen from other failure domains where possible.
failure_domain: rack-1

listen: 0.0.0.0:8443
# The systemd unit creates this directory, and can write to no other.
data_dir: /var/lib/bilberry

# The certificate must name the host of advertise_url. The user bilberry must be able to read these files.
tls_cert_file: /etc/bilberry/node.crt
tls_key_file: /etc/bilberry/node.key
# The issuer of the nodes' certificates. Remove this line to trust the system's authorities.
tls_ca_file: /etc/bilberry/ca.crt

# The same on every node. The bucket must exist.
# For MinIO: s3://backups/production?endpoint=https://minio.example.com:9000
store_url: s3://backups/production?region=us-east-1
# Leave both empty to use the standard AWS credential chain.
store_access_key_id: ""
store_secret_access_key: ""

# Required, and the same on every node. Generate each with: openssl rand -hex 32
admin_token: ""
cluster_secret: ""
token_keys: []
