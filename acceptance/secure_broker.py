"""A broker as a company runs it: with TLS, passwords, and rights that must be granted."""

import subprocess

from broker import SETTINGS, Broker
from cluster import free_ports

PASSWORD = "s3cret;é=#"
# Each user has the mechanism of the same name.
SCRAM = {"sha256": "SCRAM-SHA-256", "sha512": "SCRAM-SHA-512"}
SECURITY = """
listeners=PLAINTEXT://127.0.0.1:{port},CONTROLLER://127.0.0.1:{controller},{secure}
advertised.listeners=CONTROLLER://controller:{controller},PLAINTEXT://127.0.0.1:{port},{secure}
listener.security.protocol.map=PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT,SASL_SSL:SASL_SSL,SSL:SSL
ssl.keystore.type=PKCS12
ssl.keystore.location={folder}/broker.p12
ssl.keystore.password=for-the-store
ssl.truststore.type=PEM
ssl.truststore.location={folder}/client.pem
listener.name.ssl.ssl.client.auth=required
sasl.enabled.mechanisms=PLAIN,SCRAM-SHA-256,SCRAM-SHA-512
listener.name.sasl_ssl.plain.sasl.jaas.config={modules}.plain.PlainLoginModule required user_plain="{password}";
listener.name.sasl_ssl.scram-sha-256.sasl.jaas.config={modules}.scram.ScramLoginModule required;
listener.name.sasl_ssl.scram-sha-512.sasl.jaas.config={modules}.scram.ScramLoginModule required;
authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer
super.users=User:ANONYMOUS
"""
MODULES = "org.apache.kafka.common.security"


def certify(folder, name):
    """Makes a key and a certificate for 127.0.0.1: NAME.key and NAME.pem, and both in NAME.p12."""
    names = f"-subj /CN={name} -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
    for command in (
        f"req -x509 -newkey rsa:2048 -nodes {names} -keyout {name}.key -out {name}.pem",
        f"pkcs12 -export -inkey {name}.key -in {name}.pem -passout pass:for-the-store -out {name}.p12",
    ):
        subprocess.run(["openssl", *command.split()], cwd=folder, check=True, capture_output=True)


class SecureBroker(Broker):
    """The test itself uses a plain listener, where it may do anything."""

    def __init__(self, folder):
        self.folder, self.port, self.settings = folder, free_ports(4), folder / "server.properties"
        self.address, self.with_sasl, self.with_certificates = (f"127.0.0.1:{self.port + it}" for it in (0, 2, 3))
        for name in ("broker", "client"):
            certify(folder, name)
        secure = f"SASL_SSL://{self.with_sasl},SSL://{self.with_certificates}"
        ports = dict(port=self.port, controller=self.port + 1, relayed=0, relay=0, secure=secure)
        settings = (SETTINGS + SECURITY).format(folder=folder, modules=MODULES, password=PASSWORD, **ports)
        self.settings.write_text(settings, encoding="latin-1")
        self._format(controller_at="127.0.0.1")

    def login(self, user="sha512", password=PASSWORD):
        """What a user of Java's clients has in their properties file."""
        module = "scram.ScramLoginModule" if user in SCRAM else "plain.PlainLoginModule"
        return f"""
            bootstrap.servers={self.with_sasl}
            security.protocol=SASL_SSL
            sasl.mechanism={SCRAM.get(user, "PLAIN")}
            sasl.jaas.config={MODULES}.{module} required \\
                username="{user}" password="{password}";
            ssl.truststore.type=PEM
            ssl.truststore.location={self.folder}/broker.pem
        """
